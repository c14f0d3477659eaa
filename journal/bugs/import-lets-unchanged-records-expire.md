# Records that an import left unchanged expired

- **Found by:** a tester, which is a model.
- **How it showed:** A record was gone 3 s after its import, in a table that keeps records for 15 s.
- **Cause:** The import had its own write path, which skipped an unchanged record.
- **Fix:** It goes through the code of `Put`, which always writes. That holds for every table, since an expiry that is added later counts from the last write too.
- **Test:** `TestAnUnchangedLineIsWrittenAsPutWouldSoThatItsRecordIsRenewed`.
