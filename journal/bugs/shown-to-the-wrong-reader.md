# Three places showed what was not the reader's (AC5, AC6, WP2)
<!-- topic: Security -->

**Found by** a tester of tokens and clients, and WP2 by one of the web page. None of the fixes costs anything.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| AC5 | `GET /v1/tenants/shop?version=1` named another tenant's interface and peer | Today's reports were matched to the old version's ports by number | Only the present version has reports, and none that names another id than the attachment's | `PortsIT` |
| AC6 | The Java client wrote its token to the log, as a list of bytes | The token ended in a line break, and gRPC logs a header that it drops | `ClientSettings` has the command line's check | `ClientSettingsTest` |
| WP2 | After a new sign-in, the page still showed a tenant that the new token may not read | Only the button for signing out loaded the page again | So does a token that is refused, and a new one in the address | `LiveWebPageIT` |
