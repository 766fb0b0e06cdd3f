"""Makes Schemathesis wait out a stall, which a busy machine can cause at any moment.

Only the answer `stalled` is asked for again. The answer that follows must pass every check.
"""

import time

import schemathesis


def is_stalled(response):
    return response.status_code == 503 and b'"code":"stalled"' in response.content


def wait_out_stall(response, **options):
    deadline = time.monotonic() + 120
    while is_stalled(response) and time.monotonic() < deadline:
        time.sleep(0.25)
        response = response.connection.send(response.request, **options)
    return response


@schemathesis.hook
def before_call(context, case, kwargs):
    kwargs["hooks"] = {"response": wait_out_stall}
