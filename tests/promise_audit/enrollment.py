"""Enrollments and renewals whose requests are lost and retried while servers fail."""

import asyncio
import json

from tests.promise_audit import disks, faults
from tests.promise_audit.workload import Workload

_DEVICE_LIMIT = 30
_SERIAL_NUMBER_COUNT = 40  # Two devices claim each.
_START_SECONDS = 12  # The requests start within that time, which the faults cover.


async def _send_until_answered(
    workload: Workload, credential: dict, path: str, body: dict | None, delay_seconds: float = 0.0
) -> dict:
    rng = workload.rng
    await asyncio.sleep(delay_seconds)
    while True:
        exchange = await workload.recorder.send_request(
            credential, rng.choice(workload.deployment.urls), path, body, timeout_seconds=rng.choice([0.1, 5])
        )
        if exchange.response.get("type") not in (None, "refusal"):
            return exchange.response
        await asyncio.sleep(rng.uniform(0, 1))


async def _claim_during_faults(workload: Workload, requests: list[tuple[dict, str, dict]]) -> list[dict]:
    """Return the response to each request, which its retry after a power loss must repeat."""
    *responses, _ = await asyncio.gather(
        *(
            _send_until_answered(workload, *item, workload.rng.uniform(0, _START_SECONDS))
            for item in requests
        ),
        faults.inject_overlapping_faults(workload),
    )
    await disks.cut_power(workload)
    retries = await asyncio.gather(*(_send_until_answered(workload, *item) for item in requests))
    for response, retry in zip(responses, retries, strict=True):
        assert retry == response or retry["type"] == response["type"] == "rejection", f"{response=} {retry=}"
    return responses


async def enroll_and_renew_during_faults(workload: Workload) -> None:
    deployment, rng, path = workload.deployment, workload.rng, workload.directory / "token.json"
    options = [deployment.job_option, *deployment.url_options, "--site=north", f"--output-file={path}"]
    await deployment.run_command("issue-enrollment-token", *options, f"--device-limit={_DEVICE_LIMIT}")
    token = json.loads(path.read_text())

    claims = [
        {"serial_number": f"serial-{index // 2}", "secret": rng.randbytes(32)}
        for index in range(2 * _SERIAL_NUMBER_COUNT)
    ]
    responses = await _claim_during_faults(workload, [(token, "/v1/enroll", claim) for claim in claims])
    credentials = [item | {"role": "device"} for item in responses if item["type"] == "credential"]
    assert len({item["id"] for item in credentials}) == len(credentials) == _DEVICE_LIMIT, f"{responses=}"
    causes = {item["cause"] for item in responses if item["type"] == "rejection"}
    assert causes == {"device_id_in_use", "enrollment_exhausted"}, f"{causes=}"

    requests = [(item, "/v1/renew", {"secret": rng.randbytes(32)}) for item in credentials]
    for old, new in zip(credentials, await _claim_during_faults(workload, requests), strict=True):
        assert new["id"] == old["id"] and new["generation"] > old["generation"], f"{old=} {new=}"
        workload.start_device(new | {"role": "device"})
    responses = await asyncio.gather(
        *(_send_until_answered(workload, item, "/v1/job", None) for item in credentials)
    )
    assert {item.get("cause") for item in responses} == {"unauthorized"}, "a replaced credential is valid"
    [stored_token] = (await workload.call_operator("enrollment-tokens"))["tokens"]
    assert stored_token["device_count"] == _DEVICE_LIMIT, f"{stored_token=}"
