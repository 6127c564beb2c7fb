"""The operator's client, enrolment, backup, preflight checks and verification."""
