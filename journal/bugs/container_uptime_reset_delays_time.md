# A container's uptime dated records too early

Found by an independent model. After an outage of 45 s, in which the containers restarted on hosts that did not, deposits were dated early by the outage. After 10 minutes the lag was permanent.

**Cause.** A node caps its clock at its saved boot time plus its uptime. lxcfs and time namespaces restart `/proc/uptime` with the container, but the boot id stays the host's.

**Fix.** `BootClock` returns the host's uptime. It subtracts the offsets of a time namespace, and takes the monotonic clock where that is larger.

**Other options.** Treating a lower uptime as a new boot needs a recent saved uptime, so a write every few seconds, and gives up the cap at each restart of a container.

**Test.** `BootClockTest`. The finder's script, which uses a time namespace, passes. lxcfs itself was not tried.

**Limit.** Under lxcfs a suspension of the host is not counted. The history check's simulated reboot now changes only the boot id that a node sees, and no longer its uptime.
