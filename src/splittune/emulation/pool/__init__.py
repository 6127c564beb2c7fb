"""Pools of server processes on one machine."""
