# Installs and updates

## Problem

A volunteer of 0.5.0 needed Python, a virtual environment and a privately sent wheel. When a trial lab was upgraded, all six workers exited within ten seconds, two with open audits.

## What a build is

| Option | Why not |
|---|---|
| pip or uv at install time | Each volunteer resolves dependencies from a public index, so the operator's signature would not cover what runs |
| PyInstaller | Not tried. It must be told about every lazily imported command and kernel module, so the tests would not run what ships |
| **conda-forge's Python with the wheel installed, as one archive** | Chosen. It runs from any directory, and its files are the tested ones |

Measured on Linux x86-64, on two cores of a machine with a load average above 50:

| | Download, MB | Unpacked, MB |
|---|---|---|
| Without headers, Tcl, pip and tests | 66 | 218, with bytecode |
| Also without setuptools, C sources and debug symbols | 46 | 166, with bytecode |

The rest is mostly numpy with OpenBLAS, and cryptography. Creating a build from compiled kernels takes 33 s, and signing and publishing it 0.5 s. From the pasted command to a session took 6.4 s on loopback, as a user without privileges.

Two faults were found by reading, not by a test. pip chose wheels for the build machine's glibc, so the script now names the platform tags. And conda embeds its prefix in OpenSSL, which loads a configuration from there:
the first builds named a path under `/tmp`, which any user of a volunteer's machine could have created.

## Who updates

| Option | Fault |
|---|---|
| The worker fetches builds through its session | A worker of an older wire version has no session, which is when it needs the update. 4,000 downloads would be 186 GB through the coordinators |
| The worker polls HTTP and replaces its own process | Nothing is left to return to if the new build crashes |
| **A launcher polls HTTP, and runs the worker as its child** | Chosen. It costs 41 MB of memory (measured) |

The launcher and its child share only a line of JSON, a pipe and `status.json`, so any two releases fit. It sends no signals: systemd and terminals signal both processes, and a second SIGTERM kills a worker.
Closing the pipe asks for a drain instead, which also works on Windows and when the launcher is killed. At its next start the launcher hands over to the current build's, so it can be fixed too.

The self-test runs before the drain, so a bad build usually costs nothing. In the end-to-end test the worker had no session for 2 to 3 s at the switch (measured, `tiny`, two runs).

Wrong guesses:

- Any failure of the worker made the launcher take a waiting release. An out-of-memory kill would then have moved a worker to a wire version that the lab did not speak yet. Now only the lab's refusal overrides the step.
- A clean exit confirmed a new build. A review showed that stopping the worker early then discards the fallback, so only a hop does.
- A damaged download was repeated at every check: 6.7 GB a day (projected). It is now tried four times a day.

## Signing

TUF normally has an online key for timestamps, with a short expiry. The lab must not be able to sign, so one offline key signs every role, and a release is valid for a year. The price: a server can withhold updates for that long, which the lab could do anyway.
The metadata's version is the signing time, so the offline machine keeps no counter; `admin release` refuses a date in the future, which would block later releases.

The step and the spread are signed fields, not log entries. A release is then a static site that any server can mirror, and the lab needs no new state. The spread is a time and not a count of steps, because a stalled run may be what the release fixes.

## Not run

podman built the image, but could start no container on the test machine: crun does not support its hybrid cgroups. `buildah run --isolation chroot` needs no cgroups, and ran it on a base from `debootstrap --variant=minbase`: as user 1000, with the invite in its environment and a volume, it worked for 12 steps of a real lab, drained 3.2 s after SIGTERM, and exited 0 with 126 credits pending and none refused (one run). It was not process 1 there. No download used HTTPS.

## The rules of 0.6.0

1. Every 10 minutes or 10 steps, it asks for the latest release. It refuses one that is altered, expired, older than one that it has seen, or signed by another key or for another URL. It never installs a lower version.
2. While it works, it unpacks the build and runs its self-test.
3. At its turn it drains, which loses no credit, and starts the new build with the same directory.
4. If that build fails or hangs before its first hop, it returns to the previous one, and tries again after 6 hours. A release must therefore not convert the directory before its first hop.

A worker that the lab refuses switches at once, whatever the step. So **for a new wire version**, sign with an `--at-step` that the run will not reach, publish, and then
pause and upgrade the lab. A new volunteer always gets the latest release, so upgrade soon after publishing.

To withdraw a release, sign the earlier builds again and publish them with `--yes`. Workers that have switched need a higher version.
