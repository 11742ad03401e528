# The volunteer's page, and working only when idle

## Keeping other sites out

| Option | Fault |
|---|---|
| Only `Origin` and `Host` checks | Every other user of the machine can drive the page |
| A cookie | Cookies ignore ports, so every server on loopback receives it |
| **A token in the URL's fragment, sent as a header, and both checks** | Chosen. Another user can see the token in the arguments of a browser that the command starts; `--no-browser` avoids that |

The server is the command `volunteer open`, not the worker. It listens only while someone looks, works for a stopped worker, and costs the worker's event loop nothing.
aiohttp was already installed for UPnP, so it adds nothing to a build.

## Changing caps

Threads and the upload rate are fixed when a worker starts, while hours and traffic are read at each poll. Instead of two mechanisms, every change drains the worker and starts it again in the same process.
The page parses its values with the parser of `join`, so both refuse the same input. They are kept in a file of their own, which the next command line deletes: the latest choice wins.

## What idle means

Keyboard and mouse activity needs another interface on each of Windows, macOS, X11 and Wayland, and misses a render or a game with a controller. The CPU time of other processes is one call of psutil everywhere.
The threshold is 0.75 CPUs, or a quarter of a smaller machine, over 15 s. A quarter alone would miss a busy thread on 8 CPUs. These constants are guesses, and were not tuned on real desktops. Video playback and work on the GPU can stay below them.

The worker drains instead of pausing, because a paused worker still downloads every step and keeps its memory.
