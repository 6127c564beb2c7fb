import pytest

from tests.support.programs import find_program


@pytest.mark.parametrize(("ci_value", "outcome"), [("true", pytest.fail), ("", pytest.skip)])
def test_missing_program_fails_only_in_ci(monkeypatch, ci_value, outcome):
    monkeypatch.setenv("CI", ci_value)

    with pytest.raises(
        (pytest.fail.Exception, pytest.skip.Exception), match="absent is not on PATH"
    ) as error:
        find_program("absent")

    assert error.type is outcome.Exception
