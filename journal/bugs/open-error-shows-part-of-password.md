# An error of open showed most of a password

Found by a model testing credentials and roles. `url.Parse` cut a password at an unescaped `#`, and quoted the first part, which matched no whole value.

[The program's words](viewer-reads-last-log-line.md) no longer reach viewers or disks in the clear. For the deploy's own output, each part of a password
between delimiters is now hidden too. There is no cost.

Test: `TestAPartOfAPasswordIsHidden`.
