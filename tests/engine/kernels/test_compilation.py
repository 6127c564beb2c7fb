import pytest

from splittune.engine.kernels.codegen import compilation


@pytest.mark.parametrize(("environment", "has_amx"), [({}, False), ({"SPLITTUNE_AMX": "1"}, True)])
def test_cpu_with_amx_uses_it_only_on_request(monkeypatch, environment, has_amx):
    features = "+avx512bf16,+amx-int8,+amx-bf16"
    monkeypatch.setattr(compilation.codegen, "get_host_cpu_features", lambda: features)
    monkeypatch.setattr(compilation.config, "CPU_FEATURES", None)
    monkeypatch.setattr(compilation, "_request_amx_permission", lambda: True)
    monkeypatch.delenv("SPLITTUNE_AMX", raising=False)
    for name, value in environment.items():
        monkeypatch.setenv(name, value)

    assert ",".join(compilation._select_target_features()) == (features if has_amx else "+avx512bf16")
