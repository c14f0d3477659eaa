# A bad build went on serving if the earlier binary could not take its settings

Found by a model, by reading. The automatic rollback had begun to keep the serving settings. If the bad release had also changed a setting's type or
allowed values, the earlier binary rejected them, the rollback was dropped, and the bad build served until an operator came. So it did if the items of
a list could not be matched. v0.6.0 rolled both back.

The entry that drops such a rollback now queues one with the earlier settings, and settings that cannot be carried are replaced at once. A rollback that
is aborted, or only runs out of patience, is not repeated, since nothing then speaks against the settings.

Test: `TestABadReleaseIsUndoneEvenIfItsSettingsCannotStay`.
