# A sick process exited under its detached goroutines

- **Found by:** a model testing how processes stop. One route's calls hung, and the process was replaced. Of 210 orders on another route, 22 were charged and not booked.
- **Cause:** The wait for those goroutines came after that for the leaked calls, and was given up with it.
- **Fix:** It now follows even then.
- **Cost:** A sick process may take up to 30 s longer to exit.
- **Test:** `TestALeakedCallSkipsNoStepOfAStop`, as for [the related bug](leaked-call-skips-every-close.md). In the finder's script, all 212 charged orders are now booked.
