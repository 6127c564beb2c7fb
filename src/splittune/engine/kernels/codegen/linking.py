# mypy: disable-error-code="no-untyped-call"
"""Compiles a kernel that only other kernels call to LLVM IR, which its entry point then optimizes.

Numba links all callees into each function's module, optimizes that module, and generates its machine code.
It thus compiles a callee once for each level of callers, although only the last copy runs (journal/1841).
"""

from typing import Any

from numba.core import codegen, compiler


class _LinkOnlyLibrary(codegen.JITCodeLibrary):
    @property
    def codegen(self) -> Any:
        return self  # Receives the call of set_env.

    def set_env(self, name: str, environment: Any) -> None:
        """Do nothing, since the environment's address is a symbol of the machine code."""

    def _optimize_final_module(self) -> None:
        pass

    def _finalize_final_module(self) -> None:
        self._finalize_dynamic_globals()
        self._finalized = True


class LinkOnlyCompiler(compiler.Compiler):
    def compile_extra(self, function: Any) -> Any:
        self.state.library = _LinkOnlyLibrary(self.state.targetctx.codegen(), function.__qualname__)
        return super().compile_extra(function)
