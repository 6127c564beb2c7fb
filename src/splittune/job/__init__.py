"""The settings and file formats of a job."""
