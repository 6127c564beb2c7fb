PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
export PATH := $(CURDIR)/$(BIN):$(PATH)

.PHONY: demo test lint install etcd

demo: $(INSTALLED)
	$(BIN)/splittune demo $(DEMO_ARGUMENTS)

test: lint etcd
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

etcd: $(INSTALLED)
	@command -v etcd >/dev/null && command -v etcdctl >/dev/null || scripts/install-etcd.sh
