# watch-suspend: A watch passed for current after a suspend

## Found by
Reading the Node.js and Python packages.

## How it showed
When a machine woke from a suspend, its watches stayed current for the rest of their leases, up to 2 s, however old their rows were.

## Cause
Both packages counted leases on a monotonic clock, which stands still during a suspend. The Go client's clock does not.

## Fix
Python counts leases on the clocks that the Go client uses: `CLOCK_BOOTTIME` on Linux, and `CLOCK_MONOTONIC_RAW` on macOS. Node.js has no such clock, so it adds every forward jump of the wall clock to its monotonic one.

## Cost
In Node.js, setting the wall clock forward ends leases early once, and setting it back during a suspend hides as much of that suspend.

## Test
"A lease ends while the machine is suspended", in each package's rules of watches. They move the clock: no machine was suspended.
