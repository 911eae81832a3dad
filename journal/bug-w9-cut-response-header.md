# W9: a connection cut inside the response header gives an empty result

**Found by** an independent tester of the clients, with a proxy that cuts the connection.

**How it showed.** `job result` printed 0 of 900 lines and exited with 0. Python's `keys` was empty.

**Cause.** `HttpURLConnection` and `http.client` both take the end of the stream for the end of the header. Without a length or chunked encoding, the body then
ends at the end of the stream too, and is empty. `HTTP/1.1 200` alone was a successful response.

**Fix.** Both clients retry a response other than 204 that has neither a length nor chunked encoding. The server always sends one of them.

**The same mistake elsewhere.** The tests cut three responses at every byte. A cut error response gave a JSON error, and no retry. Python's
`read(size)`, which saves downloads, also accepts a body that is shorter than its length, so the transport now checks what remains.
JDK 25 reports that case itself.

**Tests.** `ApiClientTest.retriesAResponseThatIsCutAtAnyByte` and `test_retries_a_response_that_is_cut_at_any_byte`.

**Cost.** A proxy that removes the framing no longer works. It could already hide a truncation, and the manual required HTTP/1.1.
