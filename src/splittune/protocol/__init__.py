"""Messages, identifiers and job settings that devices and servers share."""
