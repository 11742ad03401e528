# The worker on a volunteer's desktop

## Problem

Most home desktops run Windows, where the worker failed at `import fcntl`. It installed torch, with CUDA on Linux, and
sized itself by the host's CPUs. No Windows or macOS machine was available, so Windows results come from Wine 8.

## What the port needed

| Difference | Decision | How it was found |
|---|---|---|
| Locks | portalocker, which locks an open file and needs no pywin32 | Import error |
| A mapped file cannot be deleted or replaced | Open with `FILE_SHARE_DELETE`, rename aside, delete on close. A queue of deferred deletions was rejected: blobs are content-addressed, so a queued name can be written again and then be deleted | Reading |
| A deleted file can keep its name while it is open | Always rename first. The first version renamed only after `PermissionError`, and failed two tests under Wine, where the deletion succeeds and the name stays | Tests under Wine |
| A socket joins a completion port once | `open_stream` takes over the connected socket instead of a duplicate. Every relayed or punched connection uses this path | Reading; the Wine swarm has a worker that cannot be dialled |
| No directory sync on Windows; `fsync` skips the drive's cache on macOS | Flush the file after its rename; `F_FULLFSYNC` | Reading; untested |
| `time.monotonic` excludes suspend on Linux and macOS | Session expiry reads a boot clock | Reported |

Under Wine, 312 of 316 tests of storage, transport, compression, replication and identity passed before the rename fix.
Two failures remain and are harmless: least-recently-used eviction has ties at the 16 ms clock of Python 3.11, and one
closed connection waits for the garbage collector. In `benchmarks/wine/swarm.py`, two Windows workers had 416 hops
replayed bit for bit, and no credit void.

## Limits of the process

loky and joblib count CPUs under a cgroup quota, but no small library that I knew also gives the memory limit of nested
cgroups, so `runtime/machine.py` reads both. `doctor` under-reported large stages because it timed the `medium` preset.
Measured once each, GFLOP/s on 3 shared cores:

| Width, sequence | 1,024, 256 (`medium`) | **2,048, 1,024** | 2,048, 2,048 | 3,072, 1,024 | 5,888, 2,048 (`20b`) |
|---|---|---|---|---|---|
| GFLOP/s | 331 | **444** | 438 | 457 | 530 |
| Seconds a hop | 0.15 | **1.0** | 2.1 | 2.1 | 13 |

It now reads 84% of the real rate instead of 62%. Timing two hops instead of three took the command from 7.2 to 5.6 s.

## Yielding

A paused worker keeps its weights and applies every step, so battery and memory pressure drain it instead. Leaving ends
the pressure by itself, so a single threshold would oscillate; the worker returns only when what it released fits again.

## The lab's addresses

Peers must all reach the address that the lab observes, so names are dialled IPv4 first, against RFC 8305's order, with
IPv6 1.5 s later. etcd did start behind a floating address, but rejected its peers, whose source address was not in their
certificate. With a configuration file, etcd 3.4 ignores the command-line flag for this, and the key
`skip-client-san-verification` too. The embedded struct's own field, `PeerTLSInfo.SkipClientSANVerify`, works.

## What was tested

### What is tested

| System | Tested | Untested |
|---|---|---|
| Linux x86-64 | The test suite on Debian 12 with Python 3.11; the wheel in a swarm with Python 3.13 | The unit under systemd, a real battery or suspend; Arm |
| Windows x86-64 | **Only under Wine 8**, with cross-compiled modules: two installed workers, one through NAT traversal, earned 1,561 and 1,181 final credit in a Linux swarm, with 416 hops replayed bit for bit and none void (`benchmarks/wine/swarm.py`) | Windows itself: the wheel's build, NTFS in a power cut, antivirus programs, the firewall prompt, a login |
| macOS | The C sources compile for it with clang, and the Python sources pass the type check | Everything else |

Windows and macOS lack the uplink pacing of Linux, so set `--upload-mbps` there if the worker delays other traffic.

### Starting at login

`volunteer install` takes the options of `join`, and stores them with the invite in the directory. Errors go to
`volunteer/errors.log` there. `volunteer uninstall` drains the worker and removes the registration.

| System | Registration | After a failure |
|---|---|---|
| Linux | a systemd user unit | restarts after 5 minutes |
| macOS | a launch agent | restarts within 5 minutes |
| Windows | the user's `Run` registry key | restarts at the next login |
