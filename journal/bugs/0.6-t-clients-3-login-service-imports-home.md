# t-clients-3: the login service imported modules from the home directory

**Found by** an independent test of the volunteer's tools.

**How it showed.** With a `~/secrets.py`, the installer reported success, and the service ran that file and exited at every login.

**Cause.** The service's command was `python -m swarmpipe`, which puts the working directory first on the path.

**Fix.** It has `-I` if the installing command is isolated, as every build's is, and otherwise `-P`, since a `pip install` may be in the user site. All three systems share these arguments.

**Cost.** Three characters of the 260 that Windows allows.

**Test.** `test_login_service_imports_nothing_from_its_working_directory` in `tests/volunteer/test_autostart.py`.

**What remains.** An existing service keeps its command until the next `volunteer install`.
