"""The clock of watches' leases. time.monotonic() stands still while the machine is suspended, and this does not."""

import sys
import time


def lease_now() -> float:
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    return time.monotonic()
