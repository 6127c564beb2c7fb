import io

import pytest

from splittune.cli.main import main
from splittune.common.credentials import read_credential
from splittune.common.secrets import create_secrets


@pytest.fixture
def run_enroll(tmp_path):
    """Return a function that runs the command and returns its exit code and the site of each credential."""
    create_secrets(tmp_path / "secrets")

    def run_command(*arguments):
        code = main(
            ["enroll", f"--job-directory={tmp_path}", f"--output-directory={tmp_path}/out", *arguments]
        )
        return code, {entry.id: entry.site for entry in map(read_credential, tmp_path.glob("out/*"))}

    return run_command


def test_one_device(run_enroll):
    assert run_enroll("--device-id=hh-1", "--site=Leeds") == (0, {"hh-1": "Leeds"})


@pytest.mark.parametrize(
    "content",
    [
        "device_id,site\n007\xa0,Leeds\nhh-2,Ło\u0301dz\u0301\n",
        "device_id,site\n007,Leeds\nhh-2,Łódź\n",
        'sep=,\ndevice_id,site\n="007",Leeds\n"=""hh-2""",Łódź\n',
        "\ufeffHandhelds;;\r\n\r\nSite;Model;Device ID\r\nLeeds;TC52; 007\r\n;;\r\nŁódź;TC52;hh-2",
        '"device_id"\t"site"\n"007"\t"Leeds"\n007\tLeeds\nhh-2\tŁódź\n',
    ],
)
def test_csv_variants_give_the_same_credentials(run_enroll, tmp_path, content):
    (tmp_path / "devices.csv").write_bytes(content.encode())

    assert run_enroll(f"--csv={tmp_path}/devices.csv") == (0, {"007": "Leeds", "hh-2": "Łódź"})


@pytest.mark.parametrize(
    ("rows", "cause"),
    [
        ("", "lists no device"),
        ("a,Leeds\n,Leeds", "line 3: the device id is empty or NULL"),
        ("a,Leeds\nTotal: 1,", "line 3: device_id='Total: 1' has an empty or NULL site"),
        ("a,Leeds\nNULL,Leeds", "line 3: the device id is empty or NULL"),
        ("a,Leeds\nb,NULL", "line 3: device_id='b' has an empty or NULL site"),
        ("a,Leeds\nb,\\N", "line 3: device_id='b' has an empty or NULL site"),
        ("a,Leeds\nb", "line 3: the row has 1 fields"),
        ("a,Leeds\nb,LEEDS", "site='LEEDS', which differs from site='Leeds' only in case"),
        ("a,Dock 4\nb,dock4", "site='dock4', which differs from site='Dock 4' only in case"),
        ("a,Leeds\nb,\uff2ceeds.", "differs from site='Leeds'"),
        ("a,Leeds\na,York", "line 3: device_id='a' has site='York'"),
        ("a,Leeds\n17.0,York", "line 3: device_id='17.0' is an integer that was saved as a decimal"),
        ("a\u200c,Leeds", "line 2: device_id='a\\u200c' must be"),
        ("a,Leeds\n3.56938E+14,York", "line 3: device_id='3.56938E+14' is a number"),
    ],
)
def test_invalid_csv_enrolls_no_device(run_enroll, tmp_path, capsys, rows, cause):
    (tmp_path / "devices.csv").write_text(f"device_id,site\n{rows}")

    code, device_sites = run_enroll(f"--csv={tmp_path}/devices.csv")

    assert code != 0
    assert device_sites == {}
    assert cause in capsys.readouterr().err


def test_null_site_takes_the_default_site(run_enroll, tmp_path):
    (tmp_path / "devices.csv").write_text("device_id,site\na,Leeds\nb,NULL\nc,#N/A\n")

    code, device_sites = run_enroll(f"--csv={tmp_path}/devices.csv", "--site=York")

    assert (code, device_sites) == (0, {"a": "Leeds", "b": "York", "c": "York"})


def test_second_spelling_of_an_enrolled_site_is_refused(run_enroll, capsys):
    run_enroll("--device-id=a", "--site=Leeds")

    assert run_enroll("--device-id=b", "--site=leeds")[1] == {"a": "Leeds"}
    assert "differs from site='Leeds'" in capsys.readouterr().err
    assert run_enroll("--device-id=b", "--site=Leeds") == (0, {"a": "Leeds", "b": "Leeds"})


def test_decimal_names_joiners_and_wide_spaces_are_valid(run_enroll, tmp_path):
    (tmp_path / "devices.csv").write_text("device_id,site\n3.0,क्\u200cष\n3.1,東京\u3000倉庫\n")

    assert run_enroll(f"--csv={tmp_path}/devices.csv") == (0, {"3.0": "क्\u200cष", "3.1": "東京 倉庫"})


def test_name_that_stdout_cannot_encode_is_escaped(run_enroll, monkeypatch):
    monkeypatch.setattr("sys.stdout", io.TextIOWrapper(output := io.BytesIO(), "ascii", write_through=True))

    assert run_enroll("--device-id=hh-1", "--site=Malmö") == (0, {"hh-1": "Malmö"})
    assert b"at site Malm\\xf6" in output.getvalue()


def test_csv_with_named_columns_and_encoding(run_enroll, tmp_path, capsys):
    path = tmp_path / "devices.csv"
    path.write_bytes("Serial;Depot\nhh-1;Malmö\nSerial;Depot\nhh-2;Leeds\n".encode("cp1252"))
    arguments = [f"--csv={path}", "--encoding=cp1252", "--device-column=Serial"]

    assert run_enroll(*arguments, "--site-column=misspelled")[1] == {}
    assert "site_column='misspelled' is not among the columns" in capsys.readouterr().err
    assert run_enroll(*arguments, "--site-column=Depot") == (0, {"hh-1": "Malmö", "hh-2": "Leeds"})
