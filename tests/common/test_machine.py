import pytest

from splittune.common import machine

SERVICE = "system.slice/splittune.service"


@pytest.mark.parametrize(
    ("membership", "limits", "expected_count"),
    [
        (f"0::/{SERVICE}\n", {SERVICE: "250000 100000"}, 3),
        (f"0::/{SERVICE}\n", {SERVICE: "max 100000", "system.slice": "200000 100000"}, 2),
        (f"0::/{SERVICE}\n", {SERVICE: "1600000 100000"}, 8),
        ("1:cpu:/other\n0::/\n", {".": "50000 100000"}, 1),
        ("1:cpu:/other\n", {}, 8),
    ],
    ids=["service", "slice", "above the mask", "container", "cgroup version 1"],
)
def test_smallest_quota_limits_the_core_count(tmp_path, monkeypatch, membership, limits, expected_count):
    (tmp_path / SERVICE).mkdir(parents=True)
    (tmp_path / "membership").write_text(membership)
    for group, limit in limits.items():
        (tmp_path / group / "cpu.max").write_text(limit)
    monkeypatch.setattr(machine, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(machine, "_CGROUP_MEMBERSHIP", tmp_path / "membership")
    monkeypatch.setattr(machine, "list_usable_cores", lambda: list(range(8)))

    assert machine.count_usable_cores() == expected_count


@pytest.mark.parametrize(("limit", "expected_bytes"), [("max", float("inf")), ("1000", 700)])
def test_memory_headroom_omits_the_page_cache(tmp_path, monkeypatch, limit, expected_bytes):
    (tmp_path / SERVICE).mkdir(parents=True)
    (tmp_path / "membership").write_text(f"0::/{SERVICE}\n")
    (tmp_path / "system.slice" / "memory.max").write_text(f"{limit}\n")
    (tmp_path / "system.slice" / "memory.stat").write_text("anon 300\nfile 650\n")
    monkeypatch.setattr(machine, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(machine, "_CGROUP_MEMBERSHIP", tmp_path / "membership")

    assert machine.get_memory_headroom_bytes() == expected_bytes


@pytest.mark.parametrize("group", [SERVICE, "."], ids=["service", "container"])
@pytest.mark.parametrize(("quota", "expected_count"), [(250000, 3), (-1, 8)])
def test_limits_of_cgroup_version_1_apply(tmp_path, monkeypatch, group, quota, expected_count):
    (tmp_path / "membership").write_text(f"4:memory:/{SERVICE}\n2:cpu,cpuacct:/{SERVICE}\n0::/\n")
    for name, content in {
        "cpu.cfs_quota_us": quota,
        "cpu.cfs_period_us": 100000,
        "memory.limit_in_bytes": 1000,
        "memory.stat": "rss 100\ntotal_cache 650\ntotal_rss 300",
    }.items():
        directory = tmp_path / name.partition(".")[0] / group
        directory.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(f"{content}\n")
    monkeypatch.setattr(machine, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(machine, "_CGROUP_MEMBERSHIP", tmp_path / "membership")
    monkeypatch.setattr(machine, "list_usable_cores", lambda: list(range(8)))

    assert (machine.count_usable_cores(), machine.get_memory_headroom_bytes()) == (expected_count, 700)
