# A returning machine took a module past its MaxShare

- **Found by:** a model running 300 seeds of the planner's random upsets.
- **How it showed:** In simulation, a module that was allowed two replicas had three for under 4 s.
- **Cause:** An absent machine kept its copy if the layout had room for it. That left out the copy on a draining machine, once a new leader had forgotten the move.
- **Fix:** Every copy that a present machine holds or is to hold now counts.
- **Test:** Seed 163 of `TestRandomUpsetsBreakNoRuleAndHeal`.
