"""A network namespace for each host, and the packet switch (switch.c) that joins them.

Nothing leads out of these namespaces, so their addresses cannot clash with the machine's or another run's.
"""

import ctypes
import fcntl
import os
import struct
import subprocess

from system import shared_memory

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
# Round trips between four regions, in ms, as in the topology `continent`.
CONTINENT = [[1, 20, 60, 70], [20, 1, 45, 55], [60, 45, 1, 25], [70, 55, 25, 1]]
# The layout of `control` in switch.c.
HOSTS = 64
LOSS_AT, ROUND_TRIPS_AT = 0, HOSTS * HOSTS
UPLINKS_AT = 2 * HOSTS * HOSTS
DOWNLINKS_AT = UPLINKS_AT + 4 * HOSTS


def address(index):
    return f"10.99.0.{index + 1}"


def enter_new_namespace(index):
    """Moves this thread to a new namespace, and returns descriptors of it and of its TUN device."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "cannot make a network namespace"
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN | IFF_NO_PI))
    script = f"link set lo up\naddr add {address(index)}/24 dev tun0\nlink set tun0 mtu 16000 txqueuelen 20000 up\n"
    subprocess.run(["ip", "-batch", "-"], input=script.encode(), check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), tun


class Network:
    """The switch's settings, which take effect at once. Clients always reach every node, with no delay."""

    def __init__(self, path):
        self.path = path
        self.control = shared_memory(path, DOWNLINKS_AT + 4 * HOSTS)

    def lose(self, senders, receivers, percent=100):
        for sender in senders:
            for receiver in receivers:
                self.control[LOSS_AT + HOSTS * sender.index + receiver.index] = percent

    def lose_both_ways(self, side, other_side, percent=100):
        self.lose(side, other_side, percent)
        self.lose(other_side, side, percent)

    def lose_nothing(self):
        self.control[LOSS_AT:ROUND_TRIPS_AT] = bytes(HOSTS * HOSTS)

    def add_round_trip(self, sender, receiver, ms):
        """Packets in this direction take half of it."""
        self.control[ROUND_TRIPS_AT + HOSTS * sender.index + receiver.index] += ms

    def limit_uplink(self, node, mbit):
        """Limits what it sends to members. 0 lifts the limit."""
        struct.pack_into("I", self.control, UPLINKS_AT + 4 * node.index, mbit)

    def limit_downlink(self, node, mbit):
        """Limits what it receives from other nodes. 0 lifts the limit."""
        struct.pack_into("I", self.control, DOWNLINKS_AT + 4 * node.index, mbit)
