# pages-s11: signup gave install commands although no release was published

**Found by** an independent test of the pages.

**How it showed.** The command that the page showed downloaded a 404.

**Cause.** The page built the commands from the download URL alone.

**Fix.** If the portal serves the releases itself, the page shows the commands only while it has one, and otherwise says that the installer is not published yet. A reload then shows them.
The invite is shown either way, since `swarmpipe join` needs no release. The portal does not probe a static site of another host.

**Test.** `tests/portal/test_signup_without_release.py`. Two tests read the command before the portal had a release. `test_launch.py` now waits for one, and the assertion of `test_signup_journey.py` moved here, since a release would change the portal that its other tests share.
