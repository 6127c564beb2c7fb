# A server of the replaced job

**Found.** Two independent, model-labelled tests. A server that missed the switch to a successor job served the undone model, also to
revoked devices, and devices followed it back.

**Cause.** The predecessor's record stayed valid, and both jobs accept the same credentials.

**Fix.** Once access is confirmed, the successor's servers retire the predecessor's records in their etcd. Until then the operator can still
return.

**Test.** `test_successor_retires_its_predecessor_once_access_is_confirmed` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** A job and its confirmed successor can no longer run side by side in one etcd.
