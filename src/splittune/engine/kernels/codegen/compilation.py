# mypy: disable-error-code="attr-defined, no-untyped-call"
"""Decorators that compile kernels with Numba, and the features of the CPU that they target."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
from numba.core import codegen, config, types
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import lower_builtin, register_jitable

from splittune.engine.kernels.codegen.code_cache import attach_code_cache
from splittune.engine.kernels.codegen.linking import LinkOnlyCompiler

Function = TypeVar("Function", bound=Callable[..., Any])
Intrinsic = Callable[..., Any]

# NUMBA_CPU_NAME and NUMBA_CPU_FEATURES select a lower instruction level than the host's.
TARGET_FEATURES: list[str] = (
    codegen.get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES
).split(",")
HAS_AVX2 = "+avx2" in TARGET_FEATURES
HAS_AVX512 = "+avx512f" in TARGET_FEATURES
HAS_AVX512_BYTES = "+avx512bw" in TARGET_FEATURES
HAS_VNNI = "+avx512vnni" in TARGET_FEATURES or ("+avxvnni" in TARGET_FEATURES and not HAS_AVX512_BYTES)
# AMD's cores, which alone have SSE4a, add vectors on two pipes that do not multiply.
HAS_SEPARATE_ADDERS = "+avx512vnni" in TARGET_FEATURES and "+sse4a" in TARGET_FEATURES
# Zen 5, unlike Zen 4, multiplies two registers a cycle, so its loops are limited by their instruction count.
HAS_WIDE_MULTIPLIERS = HAS_SEPARATE_ADDERS and "+avxvnni" in TARGET_FEATURES
HAS_NATIVE_BFLOAT16 = "+avx512bf16" in TARGET_FEATURES

# Without Numba's runtime, kernels cannot allocate, and threads do not contend for arrays' reference counts.
_OPTIONS: dict[str, Any] = {"error_model": "numpy", "no_cfunc_wrapper": True, "_nrt": False}
_KERNEL_OPTIONS = _OPTIONS | {"pipeline_class": LinkOnlyCompiler}


def compile_entry_point(function: Function, *, releases_gil: bool = True) -> Function:
    """Compile a function that Python calls.

    If an argument contains an enum, Numba infers its type in Python on each call (journal/0490).
    """
    dispatcher = numba.njit(nogil=releases_gil, **_OPTIONS)(function)
    attach_code_cache(dispatcher)
    return cast(Function, dispatcher)


def compile_short_entry_point(function: Function) -> Function:
    """Compile a function of a few microseconds. It keeps the GIL, which can take milliseconds to regain."""
    return compile_entry_point(function, releases_gil=False)


def compile_kernel(function: Function) -> Function:
    """Make function callable from compiled code."""
    return register_jitable(forceinline=False, **_KERNEL_OPTIONS)(function)  # Callees inherit the option.


def compile_inline(function: Function) -> Function:
    """Make function callable from compiled code, which inlines it."""
    return register_jitable(forceinline=True, **_KERNEL_OPTIONS)(function)


def register_intrinsic(
    function: Intrinsic, signature: Any, generate: Intrinsic, is_match: Callable[[Any], bool] = lambda _: True
) -> None:
    """Compile calls of function to the LLVM IR that generate(builder, *arguments) emits.

    Only calls for whose argument types is_match is true match, as an overloaded function needs.
    """

    class Template(AbstractTemplate):
        key = staticmethod(function)

        def generic(self, argument_types: Any, keyword_types: Any) -> Any:
            return signature if is_match(argument_types) else None

    def lower_call(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        result = generate(builder, *arguments)
        return context.get_dummy_value() if result is None else result

    infer_global(function, types.Function(Template))
    lower_builtin(function, *signature.args)(lower_call)


def define_intrinsic(signature: Any) -> Callable[[Intrinsic], Intrinsic]:
    """Decorate generate(builder, *arguments), which compiled code then calls without builder."""

    def decorate_generator(generate: Intrinsic) -> Intrinsic:
        register_intrinsic(generate, signature, generate)
        return generate

    return decorate_generator
