<configuration>
  <!-- ReplacementTest captures this logger's events. -->
  <logger name="io.beacon.journal.replica.ReadServer" level="ERROR"/>
  <root level="OFF"/>
</configuration>
