# 941. The example settings' start passed for a real one

**State:** fixed.

## How it showed

A model, following the manual, left `start_unix_s` as the example had it. The node started, and told them to set a clock that was right.

## Cause

The examples carried a plausible date, and the message knew of one cause only.

## Fix

The examples have 0, with which a node on a real radio refuses to start and names the setting. The message about a wrong clock names it too, and so does `ready`.

A value that does not parse was tried first. It broke `harrow keys relay`, which reads the example before there is a founding.

## Tests

`an_example_whose_start_was_left_as_it_is_is_refused_by_that_settings_name`.

## Cost

None.

## What is left

The charter does not hold the founding's date, so a mistyped one is told of and not refused.
