# Where the time goes

**The question.** At Tramline's whole size, which machines compute, send or wait in each phase of `workloads/tramline-real.yaml`, and why are the last ones last?
The nodes and generators took about 60 cores in [the last such run](real-size.md), without the databases, so one machine of 32 cannot say. That run did not sample its machines.
