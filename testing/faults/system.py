"""Small wrappers round the operating system."""

import mmap
import subprocess
import time
import urllib.error
import urllib.request

# Put before a command, so that its process does not outlive the run.
DIES_WITH_US = ["setpriv", "--pdeathsig", "KILL"]


def now_ms():
    return int(time.time() * 1000)


def sh(*command):
    subprocess.run([str(it) for it in command], check=True, stdout=subprocess.DEVNULL)


def shared_memory(path, size):
    with open(path, "w+b") as file:
        file.truncate(size)
        return mmap.mmap(file.fileno(), size)


def http(url, post=False, timeout=1.0):
    """Returns the status and the body, or 0 and the reason why there was no answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, b"" if post else None, timeout) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except Exception as error:
        return 0, str(error)
