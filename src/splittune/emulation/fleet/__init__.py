"""Emulated devices, their notes and their schedules."""
