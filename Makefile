PYTHON ?= python3
BIN := .venv/bin
CORE_COUNT := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# A test process that imports torch needs about 0.5 GB, and more than 16 of them gain nothing.
UNIT_JOBS ?= $(shell echo $$(( $(CORE_COUNT) < 16 ? $(CORE_COUNT) : 16 )))
# A swarm test averages under one core, but its deadlines need headroom. With fewer than 8 cores, they run one at a time.
SWARM_JOBS ?= $(shell echo $$(( $(CORE_COUNT) < 8 ? 0 : $(CORE_COUNT) / 4 )))
DEMO_DIRECTORY ?= runs/demo-$(shell date +%Y%m%d-%H%M%S)

.PHONY: demo test lint unit-tests swarm-tests known-bugs sanitize system-packages
.NOTPARALLEL:

demo: .venv/.installed
	$(BIN)/swarmpipe local --output-directory $(DEMO_DIRECTORY)

test: lint unit-tests swarm-tests

lint: .venv/.installed-test
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	for platform in win32 darwin; do $(BIN)/mypy --platform $$platform --cache-dir .mypy_cache/$$platform -p swarmpipe.volunteer || exit; done
	$(BIN)/lint-imports

unit-tests: .venv/.installed-test system-packages
	$(BIN)/pytest -q -n $(UNIT_JOBS) --dist worksteal -m "not swarm and not known_bug"

swarm-tests: .venv/.installed-test system-packages
	$(BIN)/pytest -q -n $(SWARM_JOBS) -m "swarm and not known_bug"

# The expected failures that take minutes. The quick ones are among the unit tests.
known-bugs: .venv/.installed-test system-packages
	$(BIN)/pytest -q -rxX -n $(SWARM_JOBS) tests/known_bugs

# The tests of the native modules under ASan and UBSan, with gcc on Linux. The build takes minutes, so `test` omits it.
sanitize: .venv/.installed-test
	CFLAGS="-fsanitize=address,undefined -fno-sanitize-recover=all -fno-wrapv" $(BIN)/python setup.py -q build --build-lib build/sanitized --build-temp build/sanitized-objects
	PYTHONPATH=build/sanitized LD_PRELOAD="$$(gcc -print-file-name=libasan.so) $$(gcc -print-file-name=libstdc++.so)" ASAN_OPTIONS=detect_leaks=0 \
		$(BIN)/pytest -q -n $(UNIT_JOBS) --capture=sys tests/compression $(addprefix tests/model/test_,exactness.py experts.py integer_products.py native_operations.py)

system-packages:
	scripts/install_system_packages.sh

$(BIN)/python:
	$(PYTHON) -m venv .venv

.venv/.installed: pyproject.toml $(wildcard src/swarmpipe/native/*.[ch] src/swarmpipe/native/gpu/*) | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --editable ".[lab]"
	touch $@

.venv/.installed-test: pyproject.toml $(wildcard src/swarmpipe/native/*.[ch] src/swarmpipe/native/gpu/*) | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --editable ".[test]"
	touch .venv/.installed $@
