# upload-deleted-by-other-request

**Found by** a model checking v0.5.0 from outside. One request's form deleted another's upload.

**Cause.** Temporary files were claimed by how their contents end.

**Fix.** Only the request's own form is removed, as under net/http.

**Cost.** A form that is parsed on a copy of the request must be removed by its handler.

**Test.** `internal/gateway/uploads_test.go`. The case passes.
