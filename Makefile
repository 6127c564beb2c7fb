PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
# PyPI's PyTorch for Linux is a 3 GB CUDA build. This index is used unless pip's own sources have the CPU build.
TORCH_INDEX_URL ?= https://download.pytorch.org/whl/cpu
TORCH := $(shell grep -o 'torch==[0-9.]*' pyproject.toml)
export PATH := $(CURDIR)/$(BIN):$(PATH)

.PHONY: demo test lint install test-programs

demo: $(INSTALLED)
	$(BIN)/splittune demo $(DEMO_ARGUMENTS)

test: lint test-programs
	$(BIN)/pytest --numprocesses auto --dist worksteal --durations 30 $(PYTEST_ARGUMENTS)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

install: $(INSTALLED)

$(INSTALLED): pyproject.toml
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-deps '$(TORCH)+cpu' 2>/dev/null || \
		$(BIN)/pip install --quiet --no-deps --index-url $(TORCH_INDEX_URL) '$(TORCH)'
	$(BIN)/pip install --quiet --editable '.[full,dev]'
	touch $@

test-programs: $(INSTALLED)
	scripts/install-test-programs.sh
