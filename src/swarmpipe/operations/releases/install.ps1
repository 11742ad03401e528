# Installs swarmpipe for this user, and starts a worker now and at each login. It needs no Python and no administrator.
# Usage: install.ps1 INVITE [--auto-update | --no-auto-update] [--foreground] [the options of `swarmpipe join`]
# The variable SWARMPIPE_DIRECTORY selects another directory.
$ErrorActionPreference = 'Stop'
$version, $url, $digests = @VERSION@, @URL@, @DIGESTS@

$words = @($args | ForEach-Object { "$_" })
if (-not $words -and -not $env:SWARMPIPE_INVITE) { throw 'give your invite as the first argument' }
if ($words -like '--di*') { throw 'set $env:SWARMPIPE_DIRECTORY instead of --directory' }
$answer = if ($words -contains '--auto-update') { 'yes' } elseif ($words -contains '--no-auto-update') { 'no' } else { '' }
while ($answer -notin 'y', 'yes', 'n', 'no') {
    Write-Host "The run's operator signs new releases, which this machine can install and run by itself."
    $answer = Read-Host 'Without them, it stops earning when the run needs a new release. Install updates automatically? [yes/no]'
}
$options = @($words | Where-Object { $_ -notin '--auto-update', '--no-auto-update', '--foreground' })

$platform = 'windows-' + $env:PROCESSOR_ARCHITECTURE.ToLower()
$digest = ($digests -split ' ' | Where-Object { $_ -like "$platform=*" }) -replace '.*='
if (-not $digest) { throw "release $version has no build for $platform; tell the run's operator" }

$directory = if ($env:SWARMPIPE_DIRECTORY) { $env:SWARMPIPE_DIRECTORY } else { Join-Path $HOME '.swarmpipe' }
$isNewDirectory = -not (Test-Path -LiteralPath $directory)
$directory = (New-Item -ItemType Directory -Force -Path $directory).FullName
$program = Join-Path $directory 'program'
$build = Join-Path $program "builds/$version"
$partial = (New-Item -ItemType Directory -Path "$program/builds/partial-$(Get-Random)/build").Parent.FullName
try {
    Write-Host "Downloading swarmpipe $version for $platform"
    # Unlike Invoke-WebRequest, WebClient ignores a Content-Encoding.
    (New-Object Net.WebClient).DownloadFile("$url/$digest.swarmpipe-$version-$platform.tar.gz", "$partial/archive")
    if ((Get-FileHash -Algorithm SHA256 -LiteralPath "$partial/archive").Hash -ne $digest) {
        throw 'the download has another SHA-256 than the release; nothing was installed'
    }
    & "$env:SystemRoot/System32/tar.exe" -xzf "$partial/archive" -C "$partial/build"
    if ($LASTEXITCODE) { throw 'cannot unpack the build' }
    & "$partial/build/python.exe" -I -m swarmpipe volunteer self-test --directory $directory | Out-Null
    if ($LASTEXITCODE) { throw 'the build does not work on this machine' }
    $mode = @($words | Where-Object { $_ -eq '--foreground' })
    & "$partial/build/python.exe" -I -m swarmpipe volunteer check-install @mode --directory $directory @options
    if ($LASTEXITCODE) { throw 'nothing was installed' }

    [IO.File]::WriteAllText("$partial/root.json", @ROOT@)
    [IO.File]::WriteAllText("$partial/current", $version)
    [IO.File]::WriteAllLines("$partial/swarmpipe.cmd", [string[]](
        '@echo off',
        'setlocal',
        'if not defined SWARMPIPE_DIRECTORY for %%d in ("%~dp0..") do set "SWARMPIPE_DIRECTORY=%%~fd"',
        'set /p version=<"%~dp0current"',
        '"%~dp0builds\%version%\python.exe" -I -m swarmpipe %*'
    ))
    # Directory.Move, unlike Move-Item, moves all files or none, as while `volunteer open` uses them.
    if (Test-Path -LiteralPath $build) { [IO.Directory]::Move($build, "$partial/replaced") }
    [IO.Directory]::Move("$partial/build", $build)
    foreach ($name in 'root.json', 'current', 'swarmpipe.cmd') {
        Move-Item -Force -LiteralPath "$partial/$name" -Destination "$program/$name"
    }
} finally {
    if ((Test-Path -LiteralPath "$partial/replaced") -and -not (Test-Path -LiteralPath $build)) {
        [IO.Directory]::Move("$partial/replaced", $build)
    }
    Remove-Item -Recurse -Force -LiteralPath $partial -ErrorAction SilentlyContinue
    foreach ($path in @("$program/builds", $program) + @($directory) * [int]$isNewDirectory) {
        if (-not (Get-ChildItem -Force -LiteralPath $path)) { Remove-Item -LiteralPath $path }
    }
}
if ($answer -like 'y*') { $options += '--auto-update', "$program/root.json" }

Write-Host "Installed. To see and control the worker: & '$program/swarmpipe.cmd' volunteer open"
$command = @(if ($words -contains '--foreground') { 'join' } else { 'volunteer', 'install' })
& "$build/python.exe" -I -m swarmpipe @command --directory $directory @options
if ($LASTEXITCODE) { throw 'the worker did not start' }
