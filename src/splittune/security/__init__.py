"""Certificates, tokens, tickets and enrolment."""
