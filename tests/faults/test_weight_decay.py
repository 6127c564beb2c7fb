"""A pool whose horizon is so short that most rounds decay the weights toward the base."""


def test_decaying_weights_survive_a_restart_and_verify(create_deployment) -> None:
    deployment = create_deployment(training_settings={"horizon_tokens": 20_000})
    deployment.start_training()

    deployment.kill_servers([0])
    deployment.wait_for_progress()
    deployment.start_servers()
    deployment.wait_for_progress(step_count=10)

    deployment.assert_promises_hold()
    for server in deployment.pool.servers:
        assert "state digest" not in server.log_path.read_text()  # A mismatch is logged, then repaired.
