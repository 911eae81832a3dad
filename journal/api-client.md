# The HTTP API and its client

## Startup of a client command

A script runs `job status` many times, and the JVM starts for each. One process makes one call: an HTTP GET on loopback, or
parsing and writing one small JSON object. JDK 25, no AOT cache, 8 pinned cores of a busy AMD EPYC host, 7 alternating runs.

| Process | Median ms | Range |
|---|---|---|
| Empty | 53 | 49-57 |
| `HttpURLConnection` | 150 | 119-159 |
| `java.net.http.HttpClient` | 791 | 544-884 |
| jackson-jr | 199 | 167-212 |
| jackson-databind | 403 | 384-420 |

So the client uses `HttpURLConnection` and jackson-jr. The price is explicit mapping code in `client.json`, which also keeps
the wire format independent of the internal records.

The whole commands, with the AOT cache, on the same host (5 runs; the result has 8.5 million items; output to `/dev/null`):

| Command | Median ms | Range |
|---|---|---|
| `job status` | 431 | 313-440 |
| `job result` (summary) | 434 | 338-602 |
| `job result --limit 100` | 393 | 349-422 |
| `job result --format canonical` (217 MB) | 524 | 478-796 |
| `job result --format csv` (863 MB) | 847 | 688-977 |
| `job diff` of the job with itself | 685 | 602-927 |

In a class loading trace of a 385 ms command, about 165 ms passed before picocli read its first annotation, and about 135 ms in
picocli, much of it generating annotation proxies, which the AOT cache does not hold. Excluding picocli's `java.sql` and
`java.time` converters (308 against 321 ms) and `-XX:TieredStopAtLevel=1` (282 ms) were within the noise of 11 runs, and are not
used. Picocli's programmatic API would avoid the proxies; it was not tried.

## Followers answer 421

A 307 was rejected without a trial: browsers and curl drop `Authorization` when the origin changes, and the page's
Content-Security-Policy forbids the second request. Proxying would put a second hop into every download and long poll. So a
follower names the leader in a 421, and redirects only `GET /`, which needs no token.

## No read timeout

A snapshot scan is silent for minutes, and a paused leader is silent for ever, so no read timeout suits both. The client waits
without one, and asks the coordinator's `/health` every 2 s whether it is still the leader.

Two mistakes in the first version:

- It connected before it began to probe. The kernel accepts connections for a stopped process, so the TLS handshake could wait
  for ever. The probes now cover the handshake and the whole of a JSON response.
- It reported the error of the last attempt. With a worker down, the leader's message was replaced by a follower's "The leader
  is ...". The client now keeps the most informative one.

## Truncated downloads

A response without a length and with `Connection: close`, or over HTTP/1.0, ends where the connection ends, so a crash looks like
success. The server forces chunked encoding and refuses HTTP/1.0. A guess that `HttpURLConnection` accepts a body shorter than
its `Content-Length` was wrong: on JDK 25 it throws "Premature EOF", so the client needs no check of its own.

Formats are deterministic, so the client resumes on the next leader by reading from the start and comparing the CRC-32C of the
bytes that it has already written. With the leader killed 20 MiB into a 217 MB listing, the output had the SHA-256 of an
undisturbed one.
