# A server that crashed at once left its registration for ever

**Found by** reading an earlier entry's open items.

**Cause.** Old keys were deleted by the age of the server's record, which it first stores half a second after it registers.

**Fix.** A starting server stores a record for each registration that has none. The existing rule then deletes both a day later. An undecodable
record or held-out curve no longer fails the status either.

**Tests.** `test_registration_of_a_server_that_never_stored_its_record_is_deleted`, `test_undecodable_values_in_the_store_do_not_fail_the_status`.

**Cost.** One read of the registry at each start.
