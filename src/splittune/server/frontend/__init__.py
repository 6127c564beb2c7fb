"""The front end: a child process of the server that does TLS, HTTP and the stateless half of each step.

It stores nothing and decides no step's outcome, so its crash looks to a device like a lost connection.
"""
