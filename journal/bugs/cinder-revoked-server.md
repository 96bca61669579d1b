# The Cinder driver believed an API server whose key was revoked

An independent test of the platforms found this at 4c34823a. The driver went on calling that server, and so failed every call although another was well.

**Cause.** It never read `ca-crl.pem`, and took `rejected` for a final answer, although that is about the server.

**Fix.** It compares the server's serial number with the list before it sends anything, and goes to the next server then and on `rejected`. While it runs, an older or damaged list takes back nothing.

OpenSSL's own check was rejected. It wants a list from each issuer, and during a change of authority the new one signs the only list. So `revocations.py` reads the serial numbers itself.

**Cost.** One more small file is read for each request. Unlike Weir's roles, the driver keeps no copy of the list through a restart.

**Test.** `test_a_revoked_server_is_not_believed_*` in `drivers/cinder/tests/test_driver.py` covers it.
