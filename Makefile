PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
export PATH := $(CURDIR)/$(BIN):$(PATH)

.PHONY: demo test lint install test-programs

demo: $(INSTALLED)
	$(BIN)/splittune demo $(DEMO_ARGUMENTS)

test: lint test-programs
	$(BIN)/pytest --numprocesses auto --dist worksteal $(PYTEST_ARGUMENTS)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

install: $(INSTALLED)

$(INSTALLED): pyproject.toml
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --editable '.[server,dev]'
	touch $@

test-programs: $(INSTALLED)
	scripts/install-test-programs.sh
